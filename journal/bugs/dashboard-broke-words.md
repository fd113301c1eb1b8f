# The dashboard's volume list broke words at 1,280 pixels

**Found by** an earlier check of the product (a model), which left only a note.

**How it showed.** Beside a long explanation, "default" and "degraded" were split over two lines.

**Cause.** `overflow-wrap: anywhere`, which keeps a long name inside the page, also lets a column shrink to one character.

**Fix.** A column is at least as wide as its longest word, up to 14 em. Only a longer word breaks.

**Test.** `test_volume_list_breaks_only_words_that_exceed_a_column_at_1280_pixels`.
