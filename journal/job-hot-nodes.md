# Saturated holders: temporary copies and asset trees

**Problem.** Tasks ran only on their input's two holders, and every node fetched an asset from the same two nodes.

**When to copy.** Copying whenever a node is idle would lengthen the tail of a job over large inputs: at 100 MiB/s a copy
takes longer than a scan (reasoned). So the scheduler extrapolates a holder's backlog from its rate so far, keeps a virtual
clock of the transfers ordered from it, and copies only if that saves a second. For a task in a node's own queue the rate
says nothing, and the wait so far is the estimate.

**Who is idle.** A job's scheduler sees only its own tasks. The agent therefore declines an overflow assignment if other
jobs occupy it. Otherwise a busy cluster would lose its locality and gain nothing.

**Measured, in simulation.** With all inputs on one pair of 20 one-slot nodes, 4,000 tasks of 30 ms, and 20 tasks of a
minute, each end within 3 s of a perfect spread. The pair alone needs 60 s and 600 s. On a heavily loaded machine,
two real jobs of 6,000 evenly placed inputs ran 23 and 2 of them on copies; on a quiet one, six jobs of 20,000 ran none.

**Assets.** The site's holder numbers the nodes as they ask, which gives a tree with three children a node and six levels
for 1,000 nodes. Children read a parent's file while it grows. It has run with 12 nodes only, and was not timed.

**A wrong guess, found by a test.** The verification of a large input was meant to follow the command through the page cache.
The node itself read 64 MB of a cold 100 MB input from disk. The likely cause is that its reads inside the readahead
window started the next window, which it then took for the command's progress. It now stays 64 MiB behind.
