package org.blindrelay.app;

import com.google.gson.JsonArray;
import com.google.gson.JsonObject;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.blindrelay.client.Document;
import org.blindrelay.client.Form;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.interactions.Actions;

/**
 * Works in a survey of 612 questions, with the page's CPU slowed fourfold, and prints how long each
 * step takes to be painted.
 */
class SurveyBenchmark extends OpenSurvey {
  private static final int GUIDANCE_CHARACTERS = Integer.getInteger("guidance", 0);
  private static final boolean HAS_PHOTOS = Boolean.getBoolean("photos");

  private static final String WATCH =
      """
      window.painted = [];
      const isReady = () => document.querySelector('.guide');
      const watch = ({ timeStamp }) => requestAnimationFrame(() => setTimeout(() =>
        isReady() ? painted.push(performance.now() - timeStamp) : watch({ timeStamp })));
      ['keydown', 'pointerup'].forEach((type) => addEventListener(type, watch, true));""";

  private static final String REPORT =
      """
      const times = painted.splice(0).toSorted((a, b) => a - b);
      const at = (share) => Math.round(times[Math.floor(share * (times.length - 1))]);
      return `${times.length} times: median ${at(0.5)}, p90 ${at(0.9)}, most ${at(1)} ms`;""";

  @Test
  void workInASurvey() throws IOException {
    String guidance = "\"description\": \"" + "word ".repeat(GUIDANCE_CHARACTERS / 5) + "\", ";
    String use = "\"$ref\": \"#/$defs/question\", ";
    Form form = Form.parse(LongFormPageTest.example().replace(use, use + guidance));
    ship.shipmate.space(Ship.SPACE).forms().publish(form);
    fillIn(form, ship.theirs("tanker"));
    ship.meet();
    for (int run = 0; run < 5; run++) {
      long start = System.nanoTime();
      ship.ours("tanker").problems();
      System.out.println("a check: " + (System.nanoTime() - start) / 1_000_000 + " ms");
    }
    browser.driver.executeCdpCommand("Emulation.setCPUThrottlingRate", Map.of("rate", 4));
    openTheApp();
    browser.press("Annual survey");
    browser.field("/notes");
    browser.driver.executeScript(WATCH);
    browser.press("Tanker survey");
    browser.find(".guide");
    report("opening it");
    for (int page = 1; page <= 8; page++) {
      browser.press("Next: " + page + ".");
      pause(600).perform();
    }
    report("turning a page");
    for (int question = 1; question <= 20; question++) {
      String label = "[data-place='/pollution/q" + question + "/answer'] label:has([value=na])";
      browser.driver.executeScript(
          "arguments[0].scrollIntoView({block: 'center'})", browser.find(label));
      pause(300).perform();
      browser.tap(label);
    }
    report("a tap");
    Random random = new Random(1);
    Actions typing = pause(1000).click(browser.field("/pollution/q20/comment"));
    for (int key = 0; key < 60; key++) {
      typing.sendKeys("x").pause(Duration.ofMillis(key % 5 == 4 ? 700 : 80 + random.nextInt(160)));
    }
    typing.perform();
    report("a key");
  }

  private static void fillIn(Form form, Document survey) {
    Random random = new Random(2);
    JsonObject value = new JsonObject();
    value.addProperty(Form.KEY, form.id());
    for (Form.Field section : form.fields()) {
      JsonObject answers = new JsonObject();
      for (Form.Field question : section.fields()) {
        JsonObject answer = new JsonObject();
        answer.addProperty("answer", random.nextInt(10) == 0 ? "no" : "yes");
        answer.addProperty("comment", "Seen in order. ".repeat(random.nextInt(8)));
        if (HAS_PHOTOS) {
          JsonArray names = new JsonArray();
          names.add(section.key() + question.key() + ".bin");
          answer.add("photos", names);
        }
        answers.add(question.key(), answer);
      }
      if (!answers.isEmpty()) {
        value.add(section.key(), answers);
      }
    }
    survey.put(value.toString());
    for (Form.Field section : HAS_PHOTOS ? form.fields() : List.<Form.Field>of()) {
      section
          .fields()
          .forEach(each -> survey.attach(section.key() + each.key() + ".bin", new byte[2000]));
    }
  }

  private static Actions pause(int millis) {
    return new Actions(browser.driver).pause(Duration.ofMillis(millis));
  }

  private static void report(String step) {
    pause(1500).perform();
    System.out.println(step + ", " + browser.driver.executeScript(REPORT));
  }
}
