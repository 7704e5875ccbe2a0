# office-21: an import into a freed space doubled the lists of equal documents

Status: fixed.

The tester of office work found it: export, free, follow, import before the next sync. The import took every document for new, and
the sync then merged each with itself.

The importer never asked whether the space was behind. It now refuses while it is, at its start and in each transaction. With
[office-23](office-23-space-never-downloaded.md) that covers a new device too. A device that is merely out of date can still
import a document that a shipmate has made meanwhile; those are two concurrent edits, and merge as such.

`BehindStoriesTest.aFreedSpaceTakesNoImportAndNoEditUntilTheDevicesOwnAreBack` shows it.
