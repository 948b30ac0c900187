# Which local files sync --delete may remove

## Problem

With links, a local file has many paths, and in a cycle infinitely many. An exclusion may match any of them.
Three fixes listed more and more of a file's paths ([N774](bugs/n771-sync-deleted-without-proof.md), [N890](bugs/n890-sync-deleted-excluded-files-behind-a-link.md), [N986](bugs/n986-sync-deletes-a-file-behind-two-links.md)), and each left a case.

## The rule

A file or link is deleted only if no path that the source has, and no path that an exclusion matches, leads to or through it.

| Option | Result |
| --- | --- |
| List each file's paths through up to n links | Built and undone: exponential, and wrong at n + 1 |
| Judge a file by its own path alone | Simple, but `--exclude 'latest/*.bam'` then deletes the files that the user sees there |
| Refuse a destination with both links and exclusions | Fails right commands: every workflow's directory has links |
| Walk once for each alternative and segment of the patterns | Polynomial, but the pass for `*.tmp` searches the volume that another pattern excludes |
| **Walk the pairs of a directory and a state of all patterns** | Chosen. There are finitely many, and a pattern without a slash has one state |

Links are resolved segment by segment, so the links inside a link's target count too. A search backwards from each excluded entry then marks the links that lead to it.
That replaced the guess that a link is needed if its target holds a key, so an extra `latest -> 2027` is deleted again, as in version 4.

## Where the proof ends

| Case | What happens |
| --- | --- |
| An excluded directory in the destination | It is read for links, if there is anything to delete. A missing permission is no error, since `lost+found` is a common exclusion |
| An excluded directory outside, or on another file system | It is not read, so a link from there back into the destination protects nothing. Otherwise `--exclude reference` would walk a whole file server |
| An extra link to the outside, with a pattern that can match behind it | 100,000 entries are searched, breadth first. Without an answer the command deletes nothing, and names the link |
| Over 10,000 states of one directory | The command fails. That takes a cycle and 14 wildcards after a `**` |
| A dangling link | It stays if a pattern names it, since its volume may not be mounted |

A file that only another path keeps is counted on stderr, with an example. One excluded link to the destination's root keeps everything, and that line is the only sign of it.

## The model

`TestExtraFilesFollowTheirModel` shares no code with the search. It lists all paths of up to eight segments through the kernel, removes each file and link in turn, and calls it extra if no key and no excluded path changes.
8,000 trees agree (`-link-seeds`). It found one loss in the first version: `volume/*` no longer kept a dangling link `volume`. It has no links that leave the destination, which have fixed cases.
