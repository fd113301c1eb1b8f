# A warning of qemu-img failed the import of an intact image

**Found by** an independent tester of the tools (a model).

**How it showed.** A qcow2 image had a bitmap, and a program without bitmap support had modified it. `volume import` failed with a JSON parse error.

**Cause.** Both output streams of qemu-img are captured together, and its warning preceded the JSON. The hint after that warning would also have failed the copy.

**Fix.** Warnings and that hint are removed from the output. Any other text still fails the copy, because qemu-img exits with 0 after some errors.
The first version also matched within a file name, as the next tester (a model) found.

**Tests.** `test_intact_image_is_imported_despite_a_warning_of_qemu_img` and `test_file_name_is_not_taken_for_a_warning`.
