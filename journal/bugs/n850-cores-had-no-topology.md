# N850: Open MPI found no cores

**Found by** a model tester of tasks.

**Symptom.** `mpirun -n 2` failed with `topology discovery failed`.

**Cause.** The generated `/sys/devices/system/cpu/cpuN` directories were empty, and hwloc ignores a core without a `topology` directory.

**Fix.** Each has six such files, which describe one socket with one thread for each core, as the generated `/proc/cpuinfo` does. They are written once for each sandbox.

**Test.** `TestCoresHaveATopology`.
