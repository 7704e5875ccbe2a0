package org.blindrelay.client;

import java.util.List;

/**
 * What {@link Device#salvage} found and did.
 *
 * @param notes what was lost or made again, and what the user must still do
 * @param toEnterAgain edits that could be read but not applied, by this salvage or an earlier one
 */
public record SalvageReport(int damagedRows, List<String> notes, List<String> toEnterAgain) {}
