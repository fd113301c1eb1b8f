# A truncated compressed image was imported with wrong data

**Found by** an independent tester of the tools (a model).

**How it showed.** A compressed qcow2 that lacked up to 30,000 bytes imported with exit status 0 and up to 50,510 wrong
bytes. So did a compressed qcow and a vhdx.

**Cause.** QEMU reads zeroes beyond the end of a file, and deflate decodes zeroes as valid symbols until the cluster is
full. For vhdx, QEMU rounds the file's size up to a sector, so a cut of under 512 bytes passed.

**Fix.** The import finds the last compressed cluster in the L2 tables and decompresses it from only the bytes that the
file has. Comparing its recorded end with the file's size does not work: qcow2 records the length in sectors, and valid
images end before that. A vhdx must end on a sector, and a VHD with its footer. A sweep of cuts found no such gap in
vmdk, qed, parallels or vdi.

**Tests.** `test_truncated_compressed_qcow2_is_refused`, and `test_truncated_image_is_refused_or_has_its_content`, which
cuts 20 kinds of image at ten offsets.
