package org.blindrelay.client.forms;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import java.io.IOException;
import java.io.InputStream;
import java.util.Collection;
import java.util.List;
import org.blindrelay.client.Form;
import org.blindrelay.merge.Json;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Sizes are checked without {@code BigInteger.intValueExact}, which Android 10 and 11 lack. */
class SizesTest {
  private static final ClassLoader OLD_ANDROID =
      new ClassLoader(SizesTest.class.getClassLoader()) {
        @Override
        protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
          if (!name.startsWith("dev.harrel.") && !name.startsWith("org.blindrelay.client.")) {
            return super.loadClass(name, resolve);
          } else if (findLoadedClass(name) != null) {
            return findLoadedClass(name);
          }
          try (InputStream in = getResourceAsStream(name.replace('.', '/') + ".class")) {
            byte[] code =
                new String(in.readAllBytes(), ISO_8859_1)
                    .replace("intValueExact", "isNotOnTablet")
                    .getBytes(ISO_8859_1);
            return defineClass(name, code, 0, code.length);
          } catch (IOException e) {
            throw new ClassNotFoundException(name, e);
          }
        }
      };

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'minLength':2 | 'a🚢' | '🚢'
          'maxLength':2.0 | '🚢🚢' | 'abc'
          'minLength':4294967297 | 1 | 'ab'
          'maxLength':4294967297,'type':'string' | 'ab' | 1
          'minItems':2 | [1,2] | [1]
          'maxItems':1 | 'ab' | [1,2]
          'minProperties':2 | {'a':1,'b':2} | {'a':1}
          'maxProperties':1 | {'a':1} | {'a':1,'b':2}
          'contains':{'const':1} | [2,1] | [2]
          'contains':{'const':1},'minContains':2 | [1,2,1] | [1,2]
          'contains':{'const':1},'minContains':0,'maxContains':1 | [2] | [1,1]
          'contains':{'const':1},'unevaluatedItems':false | [1,1] | [1,2]
          'minContains':2,'maxContains':0,'type':'array' | [1] | 1
          """)
  void aLimitHolds(String rule, String fits, String breaks) throws ReflectiveOperationException {
    Class<?> type = OLD_ANDROID.loadClass(Form.class.getName());
    String schema = "{'$id':'f','properties':{'a':{'type':'string'}},'additionalProperties':{%s}}";
    Object form =
        type.getMethod("parse", String.class)
            .invoke(null, schema.formatted(rule).replace('\'', '"'));
    for (String value : List.of(fits, breaks)) {
      JsonObject report = Json.parseObject(("{'b':" + value + "}").replace('\'', '"'));
      Object problems =
          type.getMethod("check", JsonObject.class, Collection.class)
              .invoke(form, report, List.of());
      assertThat((List<?>) problems).as(value).hasSize(value.equals(fits) ? 0 : 1);
    }
  }
}
