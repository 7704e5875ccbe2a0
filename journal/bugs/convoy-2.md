# convoy-2: beside a shipmate, edits waited for all photos

**Found** by the tester of crews, with `convoy-2-beside-a-shipmate-edits-wait-for-all-photos.py`. While 40 MB of photos went up at 1 Mbit/s, 55 to 64 changes were still unsaved a minute after the last edit (not our figures).

**Cause.** `PriorityUpload` let only those bundles overtake that it had sealed itself. A meeting seals too, and so does a full bundle. Such a bundle waited for the round's end, and every later edit needs it.

**Fix.** The round says what it has taken on, and all other unsent text overtakes it. The sets `sealed` and `tried` are gone. So a bundle whose one try failed is tried again, after 4 s or with the next edit.

**Tests.** `BesidePhotosStoriesTest.anEditThatAnotherHasSealedOvertakesTooAndSoDoThoseAfterIt` failed before. `soDoesOneWhoseFirstTryWasRefused` guards the retry; a form of it with a refusal of 3 s passed on the old code too.

**Cost.** Text that a shipmate hands over while photos are moving is now offered at once, and not after them.
