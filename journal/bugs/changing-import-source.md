# An import accepted a source that changed

**Found by** an independent tester of the tools (a model).

**How it showed.** A mounted device, a mapped file, a renamed file and one with a restored modification time were all
imported as a mixture of two states.

**Cause.** Only the modification time of the path was compared, and an error of that call was ignored.

**Fix.** The volume is compared with the source after the copy, with direct I/O for a device, because a mounted file
system bypasses the device's page cache. The inode and the change time replace the modification time. The cost is a
second read of the image and the volume.

**Tests.** `test_file_modified_during_import_is_refused` and `test_device_modified_during_import_is_refused`.
