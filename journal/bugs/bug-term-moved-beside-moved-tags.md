# Of three tags that moved together, one had a term put at its old place

**Found by** a tester, a model.

**How it showed.** Three neighbouring tags moved by 56 to 72 cm. All were disputed, but one was given 9 cm from either place, and means were 13 mm from the batch solution. It was taken for an effect of the scale that such moves imitate.

**Cause.** A sum's terms are tested at both of a tag's places. The other tags were taken at their given places, though that sum has two of them at their second. So a term fitted the old place better, and was moved there.

**Fix.** The other tags are taken where that sum has them.

**Test.** `test_three_tags_that_have_moved_as_a_scale_would_leave_the_means_at_the_batchs`.
