# The Python client

| Question | Options | Choice |
| --- | --- | --- |
| Transport | botocore's HTTP session; urllib3; `http.client` | `http.client` with botocore's signer. The output stream ends in a trailer, which all three discard, so the client reads that stream's chunks itself, in 15 lines |
| Outputs | A GET for each result; the joined stream | The stream. One request serves any number of outputs, and the rule for joining stays in the gateway |
| CRC-64/NVME | Python code; none; awscrt | awscrt. A loop over bytes in Python would be the limit of every download, and unverified bytes are no answer |
| Keys | botocore's chain; local files only | Local files, as the command line. The chain ends at a cloud's metadata address |
| Messages | Data classes; typed dictionaries | Dictionaries. A new field breaks no client, and pandas takes them as they are |
| A failed job | Return its status; raise | Raise, unless `check=False`. A notebook would otherwise go on with partial outputs |
| What a worker's function prints | Its output, as in a map; stderr | Stderr. A C or Fortran library flushes its buffer when it likes, so its text could land in a later task's output |

`mobula.worker` must load in an image without botocore, so the package imports its other modules on first use.

Snakemake 7.21 runs a `run:` block in a child process, which reported "Nothing to be done" under `--forceall` and left the old result. The example's steps are therefore [a script](bugs/n826-snakemake-example-kept-old-results.md).
