package org.blindrelay.app;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.app.Browser.eventually;

import org.blindrelay.access.Role;
import org.blindrelay.client.Space;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class SearchAllTest extends OpenSurvey {
  @Test
  void aSearchFindsAnotherShipsReportOfTheSameNameAndEditsGoThere() {
    Space borealis = ship.shipmate.createSpace("borealis");
    borealis.add("tablet-1", Role.WRITER);
    borealis.document(SURVEY).put("{\"title\": \"Dock survey\", \"notes\": \"Cracked frame\"}");
    ship.meet();
    browser.find("[type=search]").sendKeys("cracked");
    browser.tap(".scope input");
    browser.awaitText(".list", "2 reports");
    browser.screenshot("all-spaces");
    browser.press("In borealis");
    eventually(() -> assertThat(value(browser.field("/notes"))).isEqualTo("Cracked frame"));
    browser.field("/notes").sendKeys("!");
    eventually(
        () -> assertThat(ship.tablet.space("borealis").document(SURVEY).json()).contains("frame!"));
    assertThat(stored("/notes")).doesNotContain("!");
  }

  @Test
  void everyListOverAllShipsCoversAndFollowsAnotherShip() {
    Space borealis = ship.shipmate.createSpace("borealis");
    borealis.add("tablet-1", Role.WRITER);
    borealis.document(SURVEY).put("{\"title\": \"Dock survey\"}");
    ship.meet();
    browser.tap(".scope input");
    browser.tap(".list .segments label:nth-child(2)");
    browser.awaitText(".rows", "Dock survey");
    borealis.document(SURVEY).edit(edit -> edit.set("/title", "Keel survey"));
    ship.meet();
    browser.awaitText(".rows", "Keel survey");
    borealis.document(SURVEY).delete();
    ship.meet();
    browser.awaitText(".rows", "In borealis · Deleted");
    browser.tap(".list .segments label:last-child");
    browser.awaitText(".list", "1 report.");
    browser.awaitText(".rows", "Keel survey");
  }
}
