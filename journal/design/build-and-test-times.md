# Build and test times

**Problem.** `make test` took 25 minutes on 32 cores, and there was no shorter check. It ran four phases in turn: lint, unit tests,
integration tests and regression tests. The first two need processors, and the last two mostly wait.

All figures here are from a 32-core virtual machine that other builds kept at a load of 20 to 150. Processor times are therefore
comparable, and elapsed times are upper bounds.

## Where the time went

| Part | Cost |
|---|---|
| Compiling everything | 3,600 job-seconds without a precompiled header |
| Building 0.1.0 and 0.2.0 for the upgrade tests | Two more builds of the program, before the last phase could start |
| clang-tidy 19 | 18 to 22 s for each of four sample files, of about 500 |
| 743 tests of real processes, without those of ownership | 11,600 s of elapsed time: 2,300 s in the caller's namespaces, 9,400 s in their own. The longest takes 152 s |

## Changes

| Change | Gain by itself |
|---|---|
| The phases run together, with compilers and linters at the lowest priority | The total approaches the longest phase instead of the sum |
| clang-tidy 22, which skips the declarations of system headers | 6 to 9 s for the same four files, and 1,900 s for all |
| Only 0.2.1 is built; what older versions stored comes from [archives](../../tests/fixtures/README.md) | One build less. The three tests of failed stores take 24 to 32 s, where two of them took 72 and 75 s |
| One test at a time for each worker, the longest first | xdist 3.1 hands out runs of consecutive tests, so one worker could get all five cases of `test_failed_flush.py`, which take 650 s together |
| As many workers as cores for the tests that only wait, instead of three quarters | 9,400 s take 290 s instead of 390 s, by calculation |
| The upgrade fixtures open in their own network | They no longer take turns on a lock |
| Two tests that repeated their setup became scripted simulations | 25 ms each instead of up to 41 s |

Version 22 has 19 checks that version 19 lacks. Six of them objected to deliberate code, such as fixed random seeds, and are off. One
old check found a useless `std::move` that it had missed.

## Result

| Run | Elapsed | Load |
|---|---|---|
| `make check JOBS=12` with nothing to compile | 62 s, and 183 s of processor time | 93 to 125 |
| `make check JOBS=12` after a rebase that changed common headers | 5 to 6 minutes, mostly compiling | 70 to 90 |
| `make test`, with the build of 0.2.1 and a partly filled compiler cache | 15 min 53 s | About 130 |
| `make test` again, after 23 further commits | 9 min 10 s | About 130 |

The longest phase is the isolated tests, with 470 to 490 s. Neither run of `make test` installed packages. In the first 26 tests failed,
and in the second one test and one seed.

The precompiled header makes GCC 12 print a few false warnings from library headers (`-Warray-bounds`, `-Wstringop-overread` and
`-Wmaybe-uninitialized`). They remain, because turning those off would also hide true ones.

## What did not help

| Option | Result |
|---|---|
| Lower optimization for test files | `rebuild_test.cc` takes 19.0 s at `-O2`, 15.3 s at `-O1` and 13.0 s at `-O0`, without the precompiled header. The linker would also prefer their slow copies of inline functions, in the simulator too |
| A second precompiled header for Clang | 3.3, 4.0, 5.9 and 6.1 s instead of 6.5, 7.4, 9.5 and 6.4 s. It needs a copy of the compiler flags that can drift, and lint is not the longest phase |
| Skipping unchanged test programs in `make check` | Not built. All C++ tests take about 160 s of processor time, and compiling after a rebase takes over 1,000 s |
| Replacing sleeps | We expected most of the gain here. Nearly all of the long ones are the workload (a hold-down of 50 s, a cut of 130 s), or a time in which something must not happen. Three stood for an event and now wait for it |
| Simulating `test_future_tombstone.py` | It needs a paused tail to leave its chain while its grant is still valid. On real processes the verdict of slowness does that after 70 ms. In the scripted cluster the tail left only after 0.9 s, also under write load, and the source no longer served the grant. The test stays, with its three rounds |

`test_failed_flush.py` also keeps its ten rounds, because its subject is the kernel's handling of a failed write.

## Archives of old bugs

Six states come only from bugs of 0.1.0 and 0.2.0, such as a store whose map area is full. Three take 90 kB each. The failed stores take
0.7, 3.4 and 6.2 MB although their data is one repeated byte, presumably because of their maps. An attempt to record the largest
with stores of 256 MiB instead of 1 GiB failed.

The first archive of 0.2.1 did not open: a credential refused its own certificate. The script had signed every certificate again from
the year 2000, and 0.2.1 refuses one that is older than its credential. Certificates now keep their start.

## Tests that failed now and then

One run of those 743 tests at a load of 70 had two failures, and a later run of half of them had the third.

| Test | Cause |
|---|---|
| `test_every_operation_behaves_as_the_openapi_description_says` | A bug of the product: a gateway that asked before a config replica had loaded the store got no answer, so `volume attach` did not know it. Fixed |
| `test_discarded_writes_stay_discarded_after_restart` | `volume confirm` refused the former head as no member. We first guessed that the leader had dropped it in the 4 ms between the kills of the three members, but gaps of up to 30 ms did not reproduce that. A pause of the head for 1.5 s during the writes does, because it leaves the chain. Waiting until it has caught up is not enough, since its old disk is then of an earlier epoch. The test now has a `failure_timeout` of 10 s |
| `test_cluster_keeps_its_promises[disks]` | The audit killed all nodes one after another. The leader outlived a member by 7 ms, and two volumes were afterwards in chains of two, whose second member got the old disk. They rightly waited for the operator. The audit and `dev stop --force` now send `SIGSTOP` to all nodes before `SIGKILL`. We read this from the logs, and did not reproduce it |
