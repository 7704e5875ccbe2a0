# clients-6: a file with "all of" a freed space was empty, and nobody was told

Status: fixed.

The tester of clients found it: `file write --space` of a freed space exited with 0, and the newcomer who read it saw an empty space
with no warning. We had met the same gap while fixing [office-23](office-23-space-never-downloaded.md), so we saw the script only pass. The
writer now says that it lacks the space and exits with 1, and the reader's space stays behind. A shipmate who is behind says so too.

`BehindStoriesTest.soDoesAFileWithTheWholeSpace` and `aShipmateMakesItWholeOnlyIfThatOneIsNotBehind` show it.
