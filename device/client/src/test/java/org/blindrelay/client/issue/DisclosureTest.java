package org.blindrelay.client.issue;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import java.util.Set;
import org.blindrelay.client.Form;
import org.blindrelay.merge.Json;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Sign-offs have sealed both rules' outcomes, so neither may change. */
class DisclosureTest {
  private static final String CELLS =
      "'properties':{'a':{'type':'string'},'x':{'type':'string','x-internal':true}}";
  private static final Form FORM =
      Form.parse(
          json(("{'$id':'f','properties':{'s':{'type':'object',@},'t':{'type':'array','items':{@}},"
                      + "'p':{'type':'array','x-widget':'photos'}}}")
                  .replace("@", CELLS))
              .toString());

  private static JsonObject json(String text) {
    return Json.parseObject(text.replace('\'', '"'));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'s':{'a':''},'z':1}                          | {}                | {'s':{'a':''}}                        |
          {'s':{'x':'1'}}                               | {}                | {'s':{}}                              | /s
          {'t':[{'id':'b','a':'1','x':'2'}]}            | {'t':[{'a':'1'}]} | {'t':[{'id':'b','a':'1'}]}            |
          {'t':[{'id':'b','x':'2'}]}                    | {}                | {'t':[{'id':'b'}]}                    | /t/*
          {'t':[{'id':'0123456789ab','a':'1','x':'2'}]} | {'t':[{'a':'1'}]} | {'t':[{'id':'0123456789ab','a':'1'}]} | /t/*
          {'p':['f'],'s':{'a':'1','x':'f'}}             | {'p':['f'],'s':{'a':'1'}} | {'p':['f'],'s':{'a':'1'}}     | f
          """)
  void theEarlierCopyIsKeptAndIsRefusedOnlyWhereItLeaks(
      String report, String now, String earlier, String leak) {
    Disclosure disclosure = new Disclosure(json(report), FORM, Set.of("f"));
    assertThat(disclosure.shown.value()).isEqualTo(json(now));
    assertThat(disclosure.shown.files()).isEmpty();
    assertThat(disclosure.bySubtraction().value()).isEqualTo(json(earlier));
    assertThat(disclosure.bySubtraction().files()).containsExactly("f");
    assertThat(String.join(" ", disclosure.leaksBySubtraction()))
        .isEqualTo(leak == null ? "" : leak);
  }
}
