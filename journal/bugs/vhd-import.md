# Differencing and fixed VHDs were imported with wrong content

**Found by** an independent tester of the tools (a model).

**How it showed.** A differencing VHD had zeroes for its parent's data. A fixed VHD was copied as raw, with its footer
as an extra sector.

**Cause.** QEMU opens a differencing VHD as a dynamic one and reports no backing file. It does not probe for a footer.

**Fix.** The import reads the disk type from the footer. It refuses a differencing VHD, and asks for `--format` if the
footer or the extension suggests a VHD. The footer never selects the format, because a guest can write one to a raw
disk.

**Tests.** `test_image_with_parent_is_refused` and `test_fixed_vhd_is_not_imported_as_raw`.
