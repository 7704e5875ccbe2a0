package org.blindrelay.app.api;

import static org.blindrelay.app.api.Targets.SPACE;

import java.io.IOException;
import java.util.Map;
import org.blindrelay.app.http.Call;
import org.blindrelay.app.http.Load;
import org.blindrelay.app.http.Routes;
import org.blindrelay.client.Form;
import org.blindrelay.client.Forms;
import org.blindrelay.client.StandardForms;

/** The forms of one space, and those for all. */
final class FormRoutes {
  private static final String ALL = "/v1/all/forms";

  private final Targets targets;

  FormRoutes(Targets targets) {
    this.targets = targets;
  }

  void addTo(Routes routes) {
    routes.add("GET", "/v1/built-in-form", call -> Form.builtIn());
    routes.add("GET", SPACE + "/forms", this::forms);
    routes.add("GET", SPACE + "/forms/{id}", this::form);
    routes.add("POST", SPACE + "/forms", this::publish);
    routes.add("DELETE", SPACE + "/forms/{id}", this::retire);
    Routes inAll = routes.with(Load.ROSTER);
    inAll.add("GET", ALL, call -> Map.of("forms", standard().list()));
    inAll.add("POST", ALL, this::publishInAll);
    inAll.add(
        "DELETE", ALL + "/{id}", call -> Map.of("missed", standard().retire(call.name("id"))));
  }

  private Object forms(Call call) {
    Forms forms = targets.space(call).forms();
    return Map.of("forms", isBrief(call) ? forms.versions() : forms.list());
  }

  private Form form(Call call) {
    Form form = targets.space(call).forms().get(call.name("id"));
    return isBrief(call) ? new Form(form.id(), form.name(), form.title(), form.fields(), "") : form;
  }

  private static boolean isBrief(Call call) {
    return call.parameters("brief").text("brief").orElse("").equals("true");
  }

  private Form publish(Call call) throws IOException {
    Form form = Form.parse(call.json().toString());
    targets.space(call).forms().publish(form);
    return form;
  }

  private Object retire(Call call) {
    targets.space(call).forms().retire(call.name("id"));
    return Map.of();
  }

  private Object publishInAll(Call call) throws IOException {
    Form form = Form.parse(call.json().toString());
    return Map.of("id", form.id(), "title", form.title(), "missed", standard().publish(form));
  }

  private StandardForms standard() {
    return targets.device().organization().forms();
  }
}
