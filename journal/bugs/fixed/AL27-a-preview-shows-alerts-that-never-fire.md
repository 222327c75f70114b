# AL27: A preview shows alerts that would never fire

- **State:** fixed
- **Test:** `tests::judging::a_preview_judges_the_windows_between_its_samples_before_it_shows_an_alert`

## How it showed
Independent testing of commit 040acfe7. Brief errors every five minutes showed as ten hours of firing, for a rule with `for: 5m`.

## Cause
The condition was taken to hold between two samples.

## Fix
While any group is pending, the windows between are judged too, up to 480. After that a pending group is dropped, and `more` is true.

## Cost
Up to five times the searches, for a rule with `for`.

## Checks
The test passes. It was written with the fix, and was not run without it. The outside script was reported broken on 040acfe7, and was seen to hold afterwards.
