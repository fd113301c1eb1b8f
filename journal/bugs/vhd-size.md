# The import of a VHD dropped its end

**Found by** an independent tester of the tools (a model).

**How it showed.** Of a 16 MiB VHD from Azure or VirtualBox, 28,672 bytes were missing, with exit status 0.

**Cause.** For most creators QEMU takes the size from the rounded CHS geometry. The comparison used the same size.

**Fix.** VHDs are opened with `force_size_calc=current_size`.

**Tests.** `test_vhd_is_imported_whole`.
