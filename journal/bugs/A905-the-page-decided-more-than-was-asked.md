# A905. The page decided more than was asked

**How it showed.** Accept also let in the crew's later wipe. Enter in the message field rejected the whole commit.

**Cause.** The form accepted every commit behind the one shown, and Reject was its first button.

**Fix.** Accept covers one commit. The first button is Preview.

**Test.** `enter_only_previews_and_accept_covers_no_later_wipe`.
