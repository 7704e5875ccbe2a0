# files-15: a heading with a line break hides the header

**Found** by the tester of users' files, with the cause. A heading `"Measured⏎(mm)"` gave "no header row", in sheets and rosters.

**Cause.** `Sheet.find` parsed each line by itself.

**Fix.** It parses the record that starts at each line. A heading matches a title with its white space folded. With no form it stays as written, so that an export comes back unchanged.

**Tests.** `aHeadingMayBeBrokenOverLines`, in `MisreadSheetsTest` and `RosterTest`.
