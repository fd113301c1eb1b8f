# A full disk failed the tests as if the product had

**Found by** a run of the tests that failed 13 of them on a commit that had just passed.

**How it showed.** Only tests that keep their files on the disk failed, each with a timeout. Far down in the logs, etcd had stopped with "no space left on device".

**Cause.** Other files had filled the disk, and nothing said how much the tests need. Sampled every 10 s, 16 workers held up to 14 GiB in `/tmp`, since each cluster allocates its stores
and etcd's logs in full. The 32 isolated workers held up to 24 GiB in `/dev/shm`, some of which was other work.

**Fix.** `make test` checks each file system first, and names what it needs. Half as many tests on the disk run at once. They took 280 s against the isolated tests' 614 s, so they are still not the last.

**Rejected.** Sparse stores in those tests, which would change what they test. Running the compilers after the tests: they have the lowest priority already, and none of that run's failures came from them.

**Test.** `test_free_space_check.py`.
