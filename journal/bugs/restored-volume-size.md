# A restored volume was larger than the original

**Found by** an independent tester of the tools (a model).

**How it showed.** A volume of 500,000,000,000 bytes came back 2,048 bytes larger, so its backup GPT header was not in
the last sector.

**Cause.** The import rounded up to 4 KiB, although volumes are multiples of 512 bytes.

**Fix.** It uses the size from qemu-img, which is a multiple of 512.

**Tests.** `test_restored_volume_has_original_size`. `test_image_of_any_length_is_padded_with_zeroes` had asserted the
rounding, and now expects the next sector.
