# N846: a link in an image read another user's image

**Found by** a model reviewer.

**Symptom.** An image whose `/etc/hosts` was a link into `/mobula/runner/images` showed a file of an image whose share had been revoked.

**Cause.** The runner resolves an image's links in the new root, where it had already mounted all of the node's images.

**Fix.** The images and the jobs' shared files are mounted last, and the job's own image is read through a descriptor from outside the root.
A check of the resolved path would have to be right in each caller, and a link could still pass through another image's links.

**Cost.** None.

**Test.** `TestLinksOfAnImageReachNoOtherImage`.
