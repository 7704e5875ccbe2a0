# bollard-5: a tablet's edits came with the news of its suspension

**Found** by the tester of meetings and files. Ben knew of his suspension and met Anna, who did not. She took the suspension and his edit, and showed the edit until her next sync.
It came with the fix that lets a tablet pass on what it knows of a space that it is out of.

**Cause.** A device judged its shipmate before it had that shipmate's access records. My test showed the same of a file, in which the edit lay before the records. The tester's file had been refused.

**Fix.** Records come first. A meeting pulls them for every space before it decides on the documents. A file whose writer may be out of a space is read twice, for that space's records and then for its work.

**Test.** `ShipmateStoriesTest.norIsItTakenAlongWithTheNewsOfItsSuspension` failed before.

**Cost.** One more round trip for each space at a meeting, and one more reading of such a file.
