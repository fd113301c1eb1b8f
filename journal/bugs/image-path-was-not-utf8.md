# A VMDK or VHD below a path that is not UTF-8 could not be read

**Found by** an independent tester of import and export (a model).

**How it showed.** With a Latin-1 byte in the path, a self-contained VMDK "refers to other files", and a VHD did not exist, for `volume import` and `--backing`.

**Cause.** JSON holds only UTF-8. The check of a VMDK compared the path with its replaced form in qemu-img's output, and a VHD's path reaches qemu-img inside JSON options.

**Fix.** A VMDK whose own header is that of a sparse extent needs no comparison of names. Such a VHD is passed as an open descriptor, `/proc/self/fd/N`.

**Options.** Comparing the two replaced names would accept a descriptor file that refers to a name which differs only in such bytes.
A first version trusted the `create-type` that qemu-img reports, but a descriptor whose extent is compressed also gets `streamOptimized`.

**Cost.** qemu-img's messages about such a VHD name the descriptor.

**Tests.** `test_image_path_is_not_utf8.py`.
