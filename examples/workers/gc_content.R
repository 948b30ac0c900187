# A worker that prints the name and the GC content of each gzipped FASTQ file.
library(jsonlite)

compute_gc_content <- function(path) {
  lines <- readLines(path)
  bases <- charToRaw(paste(lines[seq(2, length(lines), 4)], collapse = ""))
  mean(bases == charToRaw("G") | bases == charToRaw("C"))
}

tasks <- file("stdin", "r")
while (length(line <- readLines(tasks, 1, encoding = "UTF-8")) > 0) {
  task <- parse_json(line)
  # Tasks have the C locale, in which R would refuse or escape a name with other characters than ASCII.
  Encoding(task$input) <- Encoding(task$input_file) <- "unknown"
  answer <- tryCatch({
    writeLines(sprintf("%s\t%.3f", task$input, compute_gc_content(task$input_file)), task$output_file)
    list(id = task$id, status = 0)
  }, error = function(error) list(id = task$id, status = 1, message = conditionMessage(error)))
  writeLines(toJSON(answer, auto_unbox = TRUE))
  flush(stdout())
}
