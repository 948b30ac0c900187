# N893: a DataFrame's cell lost the spaces that its sheet had quoted

**Found by** a model tester of the fixes for sheets. It was not released.

**Symptom.** The cell `"chr1 "` reached its task as `chr1`, and the job succeeded with a wrong count.

**Cause.** pandas removes the quotes, the client wrote the cell without any, and the service drops padding outside quotes.

**Fix.** The client refuses a padded cell of a DataFrame that it would not quote. Either guess is wrong for some sheets.

**Cost.** Such a frame must be stripped, or passed as mappings.

**Test.** `test_padded_cell_of_a_data_frame_is_refused`.
