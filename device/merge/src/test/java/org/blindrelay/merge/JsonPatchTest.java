package org.blindrelay.merge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.blindrelay.format.BlindrelayException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JsonPatchTest extends TwoDevices {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'l':[1,3]}   | {'op':'add','path':'/l/1','value':2}       | {'l':[1,2,3]}
          {'l':[1]}     | {'op':'add','path':'/l/-','value':[2]}     | {'l':[1,[2]]}
          {'x':{'a':1}} | {'op':'add','path':'/x','value':{'b':null}} | {'x':{'b':null}}
          {'x':1}       | {'op':'add','path':'','value':{'y':2}}     | {'y':2}
          {}            | {'op':'add','path':'/','value':1,'more':0} | {'':1}
          {}            | {'op':'add','path':'/~01','value':1}       | {'~1':1}
          {'m':{}}      | {'op':'add','path':'/m/-','value':1}       | {'m':{'-':1}}
          {'l':[1,2]}   | {'op':'remove','path':'/l/0'}              | {'l':[2]}
          {'l':[1,2]}   | {'op':'replace','path':'/l/1','value':{}}  | {'l':[1,{}]}
          {'l':[1,2,3]} | {'op':'move','from':'/l/0','path':'/l/2'}  | {'l':[2,3,1]}
          {'l':[1,2,3]} | {'op':'move','from':'/l/2','path':'/l/0'}  | {'l':[3,1,2]}
          {'l':[1,[2]]} | {'op':'move','from':'/l/1/0','path':'/l/0'} | {'l':[2,1,[]]}
          {'x':{'y':1}} | {'op':'move','from':'/x/y','path':'/x'}    | {'x':1}
          {'x':{'y':1}} | {'op':'move','from':'/x','path':''}        | {'y':1}
          {'x':1}       | {'op':'move','from':'/x','path':'/x'}      | {'x':1}
          {'x':[1]}     | {'op':'copy','from':'/x','path':'/x/0'}    | {'x':[[1],1]}
          {'x':[10]}    | {'op':'test','path':'/x','value':[1.0e1]}  | {'x':[10]}
          {'x':'abc'}   | {'op':'splice','path':'/x','at':1,'delete':1,'insert':'🚢'} | {'x':'a🚢c'}
          {'x':[1.5]}   | {'op':'increment','path':'/x/0','by':-1.5} | {'x':[0]}
          """)
  void anOperationHasItsEffect(String before, String step, String after) {
    start(before);
    a.patch(step);
    assertThat(merged()).isEqualTo(after);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'op':'add','path':'/no/x','value':1}             | does not exist
          {'op':'add','path':'/l/3','value':1}              | has length 2
          {'op':'add','path':'/l/01','value':1}             | must end in an index
          {'op':'add','path':'/n/x','value':1}              | neither a key
          {'op':'add','path':'x','value':1}                 | start it with /
          {'op':'add','path':'/~2','value':1}               | write ~ as ~0
          {'op':'add','path':'/x'}                          | is missing
          {'op':'add','path':'','value':[]}                 | is a JSON object
          {'op':'remove','path':'/l/-'}                     | does not exist
          {'op':'remove','path':''}                         | delete the document
          {'op':'replace','path':'/x','value':1}            | does not exist
          {'op':'move','from':'/l','path':'/l/0'}           | into itself
          {'op':'move','from':'/l/0','path':'/l/2'}         | has length 2
          {'op':'copy','from':'/x','path':'/y'}             | does not exist
          {'op':'test','path':'/n','value':9007199254740992} | tested value
          {'op':'test','path':'/n','value':'9007199254740993'} | tested value
          {'op':'splice','path':'/t','at':2,'delete':2}     | has length 3
          {'op':'splice','path':'/t','at':-1}               | whole number
          {'op':'splice','path':'/n','at':0}                | not a string
          {'op':'increment','path':'/t','by':1}             | not a number
          {'op':'increment','path':'/n','by':'1'}           | must be a number
          {'op':'merge','path':'/t'}                        | is unknown
          {'op':7,'path':'/t'}                              | must be a string
          []                                                | must be an object
          """)
  void aBadOperationFailsTheWholePatchWithItsReason(String step, String reason) {
    String before = "{'l':[1,2],'n':9007199254740993,'t':'abc'}";
    start(before);
    assertThatThrownBy(() -> a.patch("{'op':'add','path':'/first','value':1}", step))
        .isInstanceOf(BlindrelayException.class)
        .hasMessageContaining("operation 2")
        .hasMessageContaining(reason);
    assertThat(merged()).isEqualTo(before);
  }
}
